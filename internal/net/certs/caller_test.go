package certs

import (
	"os"
	"testing"
)

func TestACommandFollowsAChangeOfAuthority(t *testing.T) {
	old, next := newAuthority(t), newAuthority(t)
	admin, node := issue(t, old, Admin), issue(t, next, Node)
	dialing := must(AdminDialing(admin.dir))
	write(certPath(admin.dir, "ca"), must(os.ReadFile(certPath(next.dir, "ca"))))
	must(next.Renew(admin.dir, nil, in(1)))
	expect(t, handshake(dialing(), node.Serving(Admin)), "")

	write(certPath(admin.dir, "ca"), []byte("half written"))
	expect(t, handshake(dialing(), node.Serving(Admin)), "")
}
