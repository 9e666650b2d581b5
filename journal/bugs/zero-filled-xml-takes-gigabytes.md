# An XML file that ends in zeros took 1,400 MiB to index

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** The file had 16 MB.

**Cause.** The tokenizer queued an error for each control byte.

**Fix.** It now calls back, and queues nothing. Of a tag, only six attributes are kept.

**Test.** `zeros_at_the_end_of_a_text_take_no_memory`.
