//! Writing, confirming and reading, as a state machine.
