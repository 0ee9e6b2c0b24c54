//! `cargo xtask tutorial`: follows each tutorial as a reader would, in an empty directory.
//!
//! What a fenced block means depends on its first line:
//!
//! ```text
//! sh          commands, which must succeed unless a comment says `exits with N`
//! text        what the last of them printed; the first line must be there, apart from its numbers
//! rust FILE   the whole of a file, as are `story FILE` and `toml FILE`
//! diff FILE   a change to a file
//! console     commands that are not run
//! ```
//!
//! `$REPRISE` is this checkout. A finding's ID stands for the first that a command has printed. A replay command that a failing
//! test prints is run too, from another directory.

use crate::driver;
use anyhow::{Context, Result, bail, ensure};
use regex::Regex;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

/// The pages of `docs/reprise` that are tutorials.
const PAGES: [&str; 2] = ["tutorial", "ledger"];

#[derive(clap::Args)]
pub struct Args {
    /// The pages to follow [default: all]
    #[arg(value_parser = PAGES)]
    pages: Vec<String>,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let driver = &args.driver.get()?.path;
    let is_chosen =
        |name: &&str| args.pages.is_empty() || args.pages.iter().any(|page| page == name);
    std::thread::scope(|scope| {
        let start = |name| scope.spawn(move || follow(name, driver).context(name));
        let readers = Vec::from_iter(PAGES.into_iter().filter(is_chosen).map(start));
        readers.into_iter().try_for_each(|reader| reader.join().expect("a reader does not panic"))
    })
}

fn follow(name: &str, driver: &Path) -> Result<()> {
    let (empty, cache) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let mut variables =
        vec![("REPRISE", std::env::current_dir()?), ("XDG_CACHE_HOME", cache.path().into())];
    if name == "tutorial" {
        // This keeps the compiled dependencies for the next time. A description finds its own.
        variables.push(("CARGO_TARGET_DIR", std::path::absolute("target/tutorial")?));
    }
    let mut reader = Reader {
        programs: driver.parent().context("the driver has no directory")?.into(),
        variables,
        directory: empty.path().into(),
        printed: String::new(),
        finding: None,
    };
    let page = fs::read_to_string(format!("docs/reprise/{name}.md"))?;
    for block in Regex::new(r"(?ms)^```(\w+) ?(\S*)\n(.*?)^```$")?.captures_iter(&page) {
        let (_, [kind, file, body]) = block.extract();
        let file = reader.directory.join(file);
        match kind {
            "sh" => body.lines().try_for_each(|command| reader.type_in(command))?,
            "text" => reader.expect(body.lines().next().unwrap_or_default())?,
            "rust" | "story" | "toml" => {
                fs::create_dir_all(file.with_file_name(""))?;
                fs::write(file, body)?
            }
            "diff" => edit(&file, body)?,
            "console" => {}
            _ => bail!("it has a block of the unknown kind `{kind}`"),
        }
    }
    Ok(())
}

struct Reader {
    programs: PathBuf,
    variables: Vec<(&'static str, PathBuf)>,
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
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(format!("exec 2>&1\n{command}")).current_dir(directory);
        shell.env("PATH", format!("{}:{}", self.programs.display(), std::env::var("PATH")?));
        let began = Instant::now();
        let output = shell.envs(self.variables.iter().cloned()).output()?;
        println!("{:>4} s  $ {command}", began.elapsed().as_secs());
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
