# A complete search ignored declared encodings

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** It missed 6 of 8 files.

**Cause.** HTML's `meta` was never read, and one stray byte voided a declared UTF-8.

**Fix.** Both kinds of declaration count, and XML in UTF-16 needs no mark. A file that declares UTF-8 and is not valid in it is indexed both in that and in the guessed encoding.

A text that cannot be read whole now keeps searches incomplete: one of over 16 MiB, with zero bytes, or with entities of its own. A wrong guess at an undeclared encoding still goes unnoticed.

**Test.** `a_text_is_read_in_the_encoding_that_it_declares`, `a_text_that_cannot_be_read_whole_makes_searches_of_its_folder_incomplete`.

## The attack

An independent test of the fix found Russian under an editor's default of ISO-8859-1, which 0.4.0 had guessed rightly. A guess that differs from any declaration is now indexed too.
