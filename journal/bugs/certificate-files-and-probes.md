# Ordinary certificate files were refused, and probes were shut out and logged

| What a user met in 0.2 | Cause | Fix |
|---|---|---|
| A certificate's file that also had its key, or ended in a comment, was refused | To catch a half-written `ca.crt`, the reader took every block for a certificate and allowed nothing after the last | It passes over other blocks and text, and compares the blocks that were begun with those that are whole. It also reads files with a byte order mark, indentation or UTF-16 |
| `/readyz` needed a certificate, which probes seldom have | The handshake demanded one | It is optional on the HTTP port, and each page is checked. A probe is not told why a node is not ready, since that can name other nodes |
| Each TCP probe of the HTTP port logged a line | Go's HTTP server logs every failed handshake | A caller that only hangs up is logged at debug level, and other failures are warned of once a minute |

The tests are `TestCertificateFilesAsPeopleSaveThem`, `TestABundleThatIsCutAnywhereNeverLosesPartOfAnAuthoritySilently` and `TestProbesNeedNoCertificateAndLearnAndLogNothing`.
