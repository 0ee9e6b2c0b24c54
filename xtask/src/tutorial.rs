//! `cargo xtask tutorial`: follows the tutorial as a reader would, in an empty directory.
//!
//! What a fenced block means depends on its first line:
//!
//! ```text
//! sh          commands, which must succeed unless a comment says `exits with N`
//! text        what the last of them printed; the first line must be there, apart from its numbers
//! rust FILE   the whole of a file
//! diff FILE   a change to a file
//! console     commands that are not run
//! ```
//!
//! A finding's ID stands for the first that a command has printed. A replay command that a failing
//! test prints is run too, from another directory.

use crate::driver;
use anyhow::{Context, Result, bail, ensure};
use regex::Regex;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const PAGE: &str = "docs/reprise/tutorial.md";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let (driver, empty) = (args.driver.get()?.path, tempfile::tempdir()?);
    let mut reader = Reader {
        programs: driver.parent().context("the driver has no directory")?.into(),
        directory: empty.path().into(),
        printed: String::new(),
        finding: None,
    };
    let page = fs::read_to_string(PAGE).context(PAGE)?;
    for block in Regex::new(r"(?ms)^```(\w+) ?(\S*)\n(.*?)^```$")?.captures_iter(&page) {
        let (_, [kind, file, body]) = block.extract();
        let file = reader.directory.join(file);
        match kind {
            "sh" => body.lines().try_for_each(|command| reader.type_in(command))?,
            "text" => reader.expect(body.lines().next().unwrap_or_default())?,
            "rust" => fs::write(file, body)?,
            "diff" => edit(&file, body)?,
            "console" => {}
            _ => bail!("{PAGE} has a block of the unknown kind `{kind}`"),
        }
    }
    Ok(())
}

struct Reader {
    programs: PathBuf,
    directory: PathBuf,
    printed: String,
    finding: Option<String>,
}

impl Reader {
    fn type_in(&mut self, command: &str) -> Result<()> {
        if let Some(directory) = command.strip_prefix("cd ") {
            self.directory.push(directory);
            return Ok(());
        }
        let status = Regex::new(r"# exits with (\d+)")?.captures(command);
        let status = status.map_or(Ok(0), |it| it[1].parse())?;
        let finding = Regex::new(r"\bF-[0-9a-f]{6}\b")?;
        let command = finding.replace_all(command, self.finding.as_deref().unwrap_or_default());
        self.printed = self.shell(&command, &self.directory, status)?;
        let first = finding.find(&self.printed).map(|it| it.as_str().into());
        self.finding = self.finding.take().or(first);
        if command.starts_with("cargo test") && status != 0 {
            let replay = self.printed.lines().find_map(|line| line.strip_prefix("Replay "));
            let replay = replay.with_context(|| format!("no replay command in:\n{}", self.printed));
            self.shell(replay?, &std::env::temp_dir(), 1)?;
        }
        Ok(())
    }

    fn shell(&self, command: &str, directory: &Path, status: i32) -> Result<String> {
        println!("$ {command}");
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(format!("exec 2>&1\n{command}")).current_dir(directory);
        shell.env("PATH", format!("{}:{}", self.programs.display(), std::env::var("PATH")?));
        // This keeps the compiled dependencies for the next time.
        shell.env("CARGO_TARGET_DIR", std::path::absolute("target/tutorial")?);
        let output = shell.output()?;
        let (printed, got) = (String::from_utf8_lossy(&output.stdout), output.status);
        ensure!(got.code() == Some(status), "{printed}\nit ended with {got}, not {status}");
        Ok(printed.into())
    }

    fn expect(&self, line: &str) -> Result<()> {
        let without_numbers = |text: &str| {
            let words = text.split_whitespace();
            let words = words.map(|word| if word.contains(char::is_numeric) { "N" } else { word });
            words.collect::<Vec<_>>().join(" ")
        };
        let is_there = without_numbers(&self.printed).contains(&without_numbers(line));
        ensure!(is_there, "`{line}` is not in:\n{}", self.printed);
        Ok(())
    }
}

fn edit(file: &Path, diff: &str) -> Result<()> {
    let [before, after] = ['+', '-'].map(|sign| {
        let kept = diff.split_inclusive('\n').filter(|line| !line.starts_with(sign));
        kept.map(|line| &line[1..]).collect::<String>()
    });
    let code = fs::read_to_string(file)?;
    ensure!(code.matches(&before).count() == 1, "{file:?} does not hold this once:\n{before}");
    Ok(fs::write(file, code.replace(&before, &after))?)
}
