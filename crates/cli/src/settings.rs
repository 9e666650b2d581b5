//! Lets every flag of `node`, `gateway`, `relay` and `desk` come from the environment or a TOML file too.
//!
//! A flag wins over the environment, and that over the file. `node --upload-limit` is
//! `SECTIONSTORE_NODE_UPLOAD_LIMIT`, and `upload-limit` under `[node]`. Flags that had a variable
//! already, such as `--ticket`, keep it. The file's values become clap's defaults, so they are
//! checked like any others.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Arg, ArgAction, ArgMatches, Command};
use sectionstore_client::text::{self, NOT_UTF8, UNDECODED};
use toml::{Table, Value};

use crate::secret;

/// The commands that run for long.
const SERVICES: [&str; 4] = ["node", "gateway", "relay", "desk"];
/// The flags whose values other users must not read.
pub const SECRETS: [&str; 3] = ["invite", "grant", "token"];

/// `cli` with the variables, and with the values of the file that `--config` names in `args`.
pub fn apply(mut cli: Command, args: &[OsString]) -> Result<Command> {
    let path = path(&cli, args);
    let mut file = path.as_deref().map(read).transpose()?.unwrap_or_default();
    let name = path.unwrap_or_default().display().to_string();
    for service in SERVICES {
        let table = match file.remove(service) {
            Some(Value::Table(table)) => table,
            Some(_) => {
                bail!("in {name}, the settings of `{service}` go under the line [{service}]")
            }
            None => Table::new(),
        };
        let command = cli.find_subcommand(service).expect("there is such a command");
        check(command, &table).with_context(|| format!("in {name}, under [{service}]"))?;
        cli = cli.mut_subcommand(service, |command| fill(command, service, &table));
    }
    check(&cli, &file).with_context(|| format!("in {name}, above the first [table]"))?;
    Ok(cli.mut_args(|arg| default(arg, &file)))
}

/// This process's arguments, and the folder and sockets that they gave its node.
static START: OnceLock<[Vec<OsString>; 2]> = OnceLock::new();

fn places(found: &ArgMatches) -> Vec<OsString> {
    let values = |id| found.subcommand_matches("node")?.try_get_raw(id).ok()?;
    ["dir", "listen", "metrics"].into_iter().filter_map(values).flatten().map(Into::into).collect()
}

/// Notes what this process has `found` in its settings.
pub fn remember(args: &[OsString], found: &ArgMatches) {
    START.get_or_init(|| [args.into(), places(found)]);
}

/// Fails if those have since been spoilt, or would move its node.
pub fn ensure_could_start_again(cli: Command) -> Result<()> {
    let [args, before] = START.get().expect("the settings have been read");
    match apply(cli, args)?.try_get_matches_from(args) {
        // The parser's own report may quote a secret.
        Err(error) => bail!("{}", error.kind()),
        Ok(found) => ensure!(
            *before == places(&found),
            "they name another folder or socket, so restart it by hand"
        ),
    }
    Ok(())
}

/// Looks for `--config` alone. Whatever else is wrong is said once the file has had its say.
fn path(cli: &Command, args: &[OsString]) -> Option<PathBuf> {
    let lenient = cli.clone().ignore_errors(true).try_get_matches_from(args).ok()?;
    lenient.get_one("config").cloned()
}

fn read(path: &Path) -> Result<Table> {
    let text = text::read(path);
    let text = text.with_context(|| format!("cannot read the settings in {}", path.display()))?;
    // The parser's own report would quote the line, which may hold a secret.
    let file: Table = text.parse().map_err(|error: toml::de::Error| {
        let line = text::line_at(&text, error.span().map_or(0, |span| span.start));
        anyhow!("line {line} of {} is no TOML: {}", path.display(), error.message())
    })?;
    let mut keys = file.values().filter_map(Value::as_table).flat_map(Table::keys);
    if keys.any(|key| SECRETS.contains(&key.as_str())) {
        secret::warn_unless_private(path);
    }
    Ok(file)
}

/// A misspelt limit must not be ignored.
fn check(command: &Command, table: &Table) -> Result<()> {
    let known = Vec::from_iter(command.get_arguments().filter_map(Arg::get_long));
    for (key, value) in table {
        let arg = command.get_arguments().find(|arg| arg.get_long() == Some(key));
        let arg =
            arg.with_context(|| format!("no setting is called `{key}`: use {}", known.join(", ")))?;
        let values = values(value);
        ensure!(
            values.len() == 1 || matches!(arg.get_action(), ArgAction::Append),
            "`{key}` takes one value, and no list"
        );
        ensure!(!values.iter().any(|value| value.contains(UNDECODED)), "`{key}` {NOT_UTF8}");
        // To TOML, "D:\temp" has a tab in it.
        ensure!(
            !values.iter().any(|value| value.trim().contains(char::is_control)),
            "`{key}` has a control character: put a path with backslashes in single quotes"
        );
    }
    Ok(())
}

fn values(value: &Value) -> Vec<String> {
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    value.as_array().map_or_else(|| vec![text(value)], |values| values.iter().map(text).collect())
}

/// `node status` and `node leave` take their folder from the node's settings.
fn fill(command: Command, service: &str, table: &Table) -> Command {
    let command = command.mut_subcommands(|inner| fill(inner, service, table));
    command.mut_args(|arg| match (arg.get_long(), arg.get_env()) {
        (Some(long), None) => {
            let name = format!("SECTIONSTORE_{service}_{long}").to_uppercase().replace('-', "_");
            default(arg.env(name).hide_env_values(true), table)
        }
        _ => default(arg, table),
    })
}

fn default(arg: Arg, table: &Table) -> Arg {
    let Some(values) = arg.get_long().and_then(|long| table.get(long)).map(values) else {
        return arg;
    };
    // `--help` would show a secret.
    let hide = arg.get_action().takes_values();
    arg.required(false).default_values(values).hide_default_value(hide)
}
