# Members at home counted as abroad

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** With every node at home, `audit` reported no lack of copies abroad.

**Cause.** `steward zones` joined a foreign provider's ranges over a small block at home, while `steward home` judged a provider by its own rows. The code `ZZ` also passed for a foreign country.

**Fix.** Ranges are joined only over networks of the same country, so the order of the two commands does not matter. `home` also judges a provider by all that the network's table gives it, for tables that are signed already. `ZZ`, `XX`, `EU` and `AP` count as unknown.

**Test.** `a_provider_swallows_no_network_that_may_be_in_another_country` and `a_provider_is_not_abroad_if_its_country_is_unknown_or_its_zone_has_a_network_at_home`.

**Cost.** A table without countries can have half as many ranges again. That was not measured on a real table.
