# `init` ignored `--max-wait` until a node listened

Found by a model that used the commands as an operator would.

## How it showed

A script that started the nodes and then ran `init` failed at once with "connection refused".

## Cause

The waiting was done by the node that took the call, and the command tried only once to reach one. `restore` shares that code.

## Fix

Both now try until `--max-wait` while no address can be dialled or answers. A failed handshake still ends them at once, since waiting would not mend a wrong certificate.

## Test

`TestInitWaitsForANodeToListen` in `internal/cli`.
