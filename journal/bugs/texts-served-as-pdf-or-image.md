# Texts were served as PDFs or images

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** A CSV that mentions `%PDF` was served as a PDF, without a sandbox.

**Cause.** The library's loose signatures outranked both names and text.

**Fix.** `media::kind` is the one rule, for serving, pages, searches and manifests. Twelve exact signatures outrank the name. Without a name, being text outranks the loose signatures.

**Test.** `a_text_keeps_its_type_and_its_sandbox_whatever_it_mentions`.
