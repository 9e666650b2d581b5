//! Takes the commands out of a document, so that what it says is what a test runs.
//!
//! A command is a line that is indented by four spaces, in a block after an empty line. It goes on
//! after a final backslash. Fenced blocks hold output and files, and are no commands.

use std::fs;
use std::path::Path;

pub struct Guide {
    text: String,
    /// The commands that have not been taken yet, in the document's order.
    left: Vec<String>,
    /// Each placeholder, and what the reader would type in its place.
    fills: Vec<(String, String)>,
}

impl Guide {
    /// The document at `path`, from the root of the repository.
    pub fn open(path: &str) -> Self {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        Self::of(fs::read_to_string(root.join(path)).unwrap())
    }

    fn of(text: String) -> Self {
        let prose = text.split("```").step_by(2).collect::<String>().replace("\\\n", "");
        let blocks = prose.split("\n\n").filter(|block| block.starts_with("    "));
        let left = blocks.flat_map(str::lines).map(|line| line.trim().to_owned()).collect();
        Self { text, left, fills: Vec::new() }
    }

    /// From now on, `value` stands where the document has `placeholder`.
    pub fn fill(&mut self, placeholder: &str, value: impl ToString) {
        self.fills.retain(|(other, _)| other != placeholder);
        self.fills.push((placeholder.to_owned(), value.to_string()));
    }

    /// The first command with `part` in it that has not been taken, for [`Shell::bash`].
    ///
    /// [`Shell::bash`]: crate::shell::Shell::bash
    #[track_caller]
    pub fn take(&mut self, part: &str) -> String {
        let index = self.left.iter().position(|command| command.contains(part));
        let index = index.unwrap_or_else(|| panic!("no `{part}` among {:#?}", self.left));
        let command = self.left.remove(index);
        self.filled(&command)
    }

    /// The first block that is fenced as `language`.
    pub fn fenced(&self, language: &str) -> String {
        let mut blocks = self.text.split("```").skip(1).step_by(2);
        self.filled(blocks.find_map(|block| block.strip_prefix(language)).unwrap())
    }

    /// Whether the document has `text` anywhere.
    pub fn mentions(&self, text: &str) -> bool {
        self.text.contains(text)
    }

    /// Checks that every command was taken.
    #[track_caller]
    pub fn finish(self) {
        assert!(self.left.is_empty(), "no test runs {:#?}", self.left);
    }

    fn filled(&self, text: &str) -> String {
        self.fills.iter().fold(text.to_owned(), |text, (from, to)| text.replace(from, to))
    }
}

#[test]
fn commands_are_taken_from_indented_blocks_alone() {
    let text =
        "Do:\n\n    echo \\\n NAME\n    sectionstore --version\n\n```toml\n\n    a = 1\n```\n";
    let (mut guide, shell) = (Guide::of(text.into()), crate::shell::Shell::new());
    guide.fill("NAME", "Ada");
    assert_eq!(shell.script(&guide.take("echo")).unwrap(), "Ada");
    assert!(shell.script(&guide.take("version")).unwrap().starts_with("sectionstore "));
    assert_eq!(guide.fenced("toml").trim(), "a = 1");
    guide.finish();
}
