# One copy of a large post was accepted, and another refused

## Who found it
An independent test of the ledger and its clients, by a model, suspected it from reading.

## How it showed
A post within a few bytes of 1 MiB was booked, and its repeat with another time was refused for its size.

## The cause
`Post` left the check to the store, which measures the entry with its time in decimal. The time is not part of a post's
content, so copies may differ in it. The first guess was the balance's digits, but the store allows for the longest.

## The fix
`Post` and `PostAll` share one check, before anything is sent, and it allows for the longest time. A first draft returned
only `ledger.ErrInvalid`, and `TestPost` caught that released programs get `client.ErrInvalid`. It now matches both.

## The cost
The largest post with a present time is 2 bytes smaller. Speed was not measured.

## The test
`TestEveryCopyOfAPostMeetsTheSameSizeLimit` failed before the fix.
