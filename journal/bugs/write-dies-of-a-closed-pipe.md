# A write died of a closed pipe

**Found by** an independent test, by a model, which reported it as a suspicion.

## How it showed

`put k v | true` wrote the key and died of SIGPIPE. A write that cannot be printed is promised exit status 4.

## Cause

Go ends a program whose write to standard output or error meets a closed pipe, so the code that handles the error never ran.

## Fix

The signal is ignored from just before a write's result, or any error, is printed. Ignoring it from the start would have made
`scan | head` complain. It costs nothing.

## Test

`TestCommandsWhoseSurroundingsGoAway` in `test/faults`.
