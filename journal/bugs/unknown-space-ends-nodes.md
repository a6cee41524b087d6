# One call with an unknown key space ended nodes

**Found by** independent tests of bad input and of etcd's API, by a model.

## How it showed

One `Admin.Ranges` call with `space` 2147483647 made up to all five nodes panic.

## Cause

A page of replicas ends where the next space begins, and `space + 1` overflowed. The slice's end came before its start. The call
is passed on to every node, and gRPC does not recover a handler's panic.

## Fix

`Ranges` refuses an unknown space or filter before it asks any node. An unknown filter used to give a wrong list, and no error.
The other services were read for the same mistake, and none was found.

Recovering from panics in handlers was considered and rejected. A panic marks a broken invariant, may leave a lock held, and here
was on a goroutine of the fan-out, which no interceptor covers. The fix costs nothing.

## Test

`TestNoOddRequestEndsANode` in `internal/node`. It also finds every method of our API and of etcd's by reflection, and sends each one
the empty request and an extreme value in each field in turn, four levels deep. It does not try combinations of fields.
