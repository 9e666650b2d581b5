# The node's page contradicted itself, and lost the keyboard's focus

**Found by** an independent test of the pages in a browser.

| how it showed | cause | fix | test |
|---|---|---|---|
| "All is well" stood beside "Reachable: not at the moment". | A node that nobody had dialled yet was called unreachable, also in its first seconds and when it was alone. | That is now "not known yet", in `node status` too. | `all_is_never_well_with_a_node_that_is_called_unreachable` |
| The focus went back to the top every three seconds. | The whole page was loaded anew. | A script replaces only what has changed, and loads the page anew if the node does not answer. | `the_keyboards_focus_outlasts_news_on_the_page_and_the_news_ends_with_the_node` |

**Cost.** The page's policy now allows scripts from its own origin, which serves no stored file. A browser without scripts reloads as before.
