# One account could not stand in for two lost legs

**Found by** a model, as a lead from reading. A unit test showed it.

**How it showed.** A transfer had lost two legs whose accounts had since closed, and one account took the place of both. Each leg needs a post with the ID `settle-NAME`, which an account can use only once.
The second post got a conflict, or passed for a repeat if the amounts were equal. One post of the sum left the transfer listed as torn for good, since legs are counted.

**Fix.** A hyphen and any text may follow the name, as in `settle-NAME-2`. Letting one post count for several legs would have hidden lost legs that cancel out.

**Test.** `TestOneAccountCanStandInForSeveralLegs`, which failed before.
