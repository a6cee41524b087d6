package objects

import (
	"crypto/sha1" //nolint:gosec // AWS names its cached tokens by it.
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// portal answers as AWS's single sign-on does, with a new key each time. It uses no network.
type portal struct{ calls int }

func (p *portal) RoundTrip(*http.Request) (*http.Response, error) {
	p.calls++
	w := httptest.NewRecorder()
	fmt.Fprintf(w, `{"roleCredentials":{"accessKeyId":"key%d","secretAccessKey":"dummy","expiration":%d}}`, p.calls, time.Now().Add(time.Hour).UnixMilli())
	return w.Result(), nil
}

func TestSingleSignOnIsRenewedDuringALongJob(t *testing.T) {
	const start = "https://sign-on.example"
	home := t.TempDir()
	for name, text := range map[string]string{
		"credentials": "[default]\nsso_start_url=" + start + "\nsso_region=test\nsso_account_id=1\nsso_role_name=backups\n",
		fmt.Sprintf("sso/cache/%x.json", sha1.Sum([]byte(start))): `{"accessToken":"dummy","expiresAt":"2200-01-01T00:00:00Z"}`, //nolint:gosec // As above.
	} {
		path := filepath.Join(home, ".aws", name)
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(text), 0o600) != nil {
			t.Fatalf("cannot write %s", path)
		}
	}
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_PROFILE", "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("HOME", home)
	signOn := new(portal)
	creds, err := findCredentials(&http.Client{Transport: signOn})
	if err != nil {
		t.Fatal(err)
	}
	creds.Expire()
	renewed, err := creds.GetWithContext(&credentials.CredContext{Client: &http.Client{Transport: checkedTransport{signOn}}})
	if err != nil || renewed.AccessKeyID != "key2" {
		t.Errorf("the renewal gave the key %q: %v", renewed.AccessKeyID, err)
	}
}
