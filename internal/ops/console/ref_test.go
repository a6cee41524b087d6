package console

import "testing"

func TestAQuotedKeyThatIsNotUTF8IsNotTakenForAnother(t *testing.T) {
	if ref, err := parseRef("\"caf\xe9\""); err == nil {
		t.Errorf("got the key %q", ref.Key)
	}
	if ref, err := parseRef(`"caf\xe9"`); err != nil || string(ref.Key) != "caf\xe9" {
		t.Errorf("got %v, %v", ref, err)
	}
}
