package datadir

import "testing"

func TestEitherCopyOfTheIdentityIsEnough(t *testing.T) {
	opts := options(t.TempDir())
	visit(t, opts, assign, func(d *Dir) error { return d.MarkOld("the last change") })
	// Each start must mend the file, since the next step harms the other.
	for _, harm := range []string{"echo x >> $f", ": > $f", "rm $f", "sed 's/^leasekeeper 4/leasekeeper 6/' $f > new; mv new $f"} {
		for _, file := range []File{identityFile, spareFile} {
			shell(t, opts.Path, "f="+string(file)+"; "+harm)
			if id := visit(t, opts); id.Node != 7 || id.Copied || id.Old != "the last change" {
				t.Fatalf("after %q on %s: got %+v", harm, file, id)
			}
		}
	}
}
