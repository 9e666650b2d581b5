# A large denied folder closes listings once it has changed

**Closed in 0.6.0,** where [a command resolves each denial once](../deny-list.md). The rest of this page is about the gateway that followed lines of text. An independent test of the gateway found it. 0.4.0 has it too.

**How it showed.** A folder of 1,500 files was denied by `NAME@1/box`, and one file was corrected. Every recursive listing of the bucket then got 451.

**Cause.** The folder's top page is new, but its other pages are still denied, and a listing failed at the first of those.

**Fix.** S3's listings pass over such a page, as the ZIP and the search do. No key in it can be read either.

**Tests.** `a_listing_goes_on_past_the_denied_pages_of_a_large_folder`.

**Cost.** None.

**What stays.** That one folder's page and listing outside S3 still give 451. They name each denied entry, and have no way yet to say that names are missing. No fix has been tried.
Expected to fail: `a_large_denied_folder_lists_the_file_that_has_been_corrected`.

Passing over the page there too would be a small change, but a listing would then look whole although it is not, which is worse than a refusal. A safe fix needs a sign for missing names in the page, the HTML and the JSON.
