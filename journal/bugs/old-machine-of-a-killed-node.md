# `verify` expected an old machine to be refused while its node was dead

With seed 4008694332, one round moved a node to a copy of its directory, killed its region, and then started the original directory at
another address. `verify` reported that this old machine served 67 leases, and then that the cluster did not become whole.

The node had done what the manual says. Its peers showed the directory to be old, so it set its data aside, joined under a new ID, and was
given the dead node's replicas. A directory is refused only while its node answers elsewhere, because nothing else tells an old machine from a
restored disk that replaces a dead one. `verify` did not poll the new node, and killed it at the heal, which explains the other two reports.

Each fault of a round has a victim of its own, but a region's loss takes two more nodes, and so can overlap. Such an old machine now starts
once its node is back, runs for as long, and is judged as before. `verify` does not check what it does while that node is dead.
