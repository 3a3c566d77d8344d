# A102: a declaration with the default port of the scheme does not match

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** With `bank.example:80` declared, a call to `http://bank.example/pay` gave `call_unresolved`.
- **Cause:** `readCall` left the port unknown unless the span stated it.
- **Fix:** Without a port attribute, the port is that of the span's URL, or 80 or 443 by its scheme, if the URL names the call's host.
- **Test:** `TestDeclaredPortMatchesThePortOfTheURL`.
- **Cost:** The URL of a span with no port is parsed once more. Speed was not measured.
