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

func TestAnAccountsNameFindsItsKeysUnlessItIsQuoted(t *testing.T) {
	for text, want := range map[string]string{"west/7": "west/{00000007}", `"west/7"`: "west/7", "west/seven": "west/seven", "west/{00000007}/e/1": "west/{00000007}/e/1"} {
		if ref, err := parseRef(text); err != nil || string(ref.Key) != want {
			t.Errorf("%s gave %v, %v", text, ref, err)
		}
	}
}
