# Journal

One file for each key decision: the problem and how we knew, the options with their numbers, why we chose one, what
failed, and our wrong guesses.

"Trials before the code" are throwaway programs and models that were run on one shared machine before this repository
existed. Their CPU figures vary by about 25%, and they cannot be rerun from here. Every other figure names its command.
Reasoning that was never measured says so.

[simplifying.md](simplifying.md) says what was merged, removed or left alone once the features were done.
