//! What a checkout's remote says, if it answers soon and without a question to the user.

use super::checkout::{Checkout, Parents};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use reprise_farm::api::Repository;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

/// How long it has to answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// How the names of the settings begin that lead to a remote.
const ACCESS: [&str; 8] = [
    "core.gitproxy",
    "core.sshcommand",
    "credential.",
    "http.",
    "protocol.",
    "remote.",
    "ssh.",
    "url.",
];

#[derive(Clone, Copy)]
pub(super) struct Remote<'a> {
    pub checkout: Checkout<'a>,
    pub name: &'a str,
}

impl Remote<'_> {
    pub fn repository(self) -> Option<Repository> {
        Repository::at(&self.checkout.git(&["ls-remote", "--get-url", "--", self.name]).ok()?)
    }

    /// The commit that its branch is at just now. It may answer that it has no such branch.
    pub fn tip(self, branch: &str) -> Option<Option<String>> {
        let name = format!("refs/heads/{branch}");
        let text = ask(self.checkout.command(&["ls-remote", "--heads", "--", self.name, &name]))?;
        Some(text.lines().find_map(|it| Some(it.strip_suffix(&name)?.strip_suffix('\t')?.into())))
    }

    /// As [`Checkout::parents`], for the tip of its branch. What the checkout lacks is fetched into
    /// another repository, so that the user's stays as it is.
    pub fn parents(self, branch: &str, tip: &str, count: usize) -> Option<Parents> {
        let checkout = self.checkout;
        let mut has_it = checkout.command(&["cat-file", "-e", tip]);
        has_it.env("GIT_NO_LAZY_FETCH", "1");
        if !checkout.is_shallow().ok()? && ask(has_it).is_some() {
            return checkout.parents(tip, count).ok();
        }
        let folder = tempfile::tempdir().ok()?;
        let (scratch, there) =
            (Checkout(folder.path()), format!("--git-dir={}/.git", folder.path().display()));
        let format = checkout.git(&["rev-parse", "--show-object-format"]).ok()?;
        scratch.git(&[&there, "init", "--template=", "--object-format", &format]).ok()?;

        let mut fetch =
            checkout.command(&[&there, "fetch", "--no-tags", "--no-auto-gc", "--filter=tree:0"]);
        fetch.args([&format!("--depth={count}"), "--", self.name, &format!("refs/heads/{branch}")]);
        // Some may hold only for the checkout's own path, as a CI job's credentials do.
        let settings = checkout.git(&["config", "--list", "--null"]).ok()?;
        let settings =
            settings.split('\0').filter(|it| ACCESS.iter().any(|start| it.starts_with(start)));
        fetch.envs([("GIT_CONFIG_GLOBAL", "/dev/null"), ("GIT_CONFIG_NOSYSTEM", "1")]);
        for (number, setting) in settings.enumerate() {
            let (key, value) = setting.split_once('\n').unwrap_or((setting, "true"));
            fetch.env(format!("GIT_CONFIG_KEY_{number}"), key);
            fetch.env(format!("GIT_CONFIG_VALUE_{number}"), value);
            fetch.env("GIT_CONFIG_COUNT", (number + 1).to_string());
        }
        ask(fetch)?;
        scratch.parents(tip, count).ok()
    }
}

/// What git prints, if it succeeds.
fn ask(mut git: Command) -> Option<String> {
    git.envs([
        ("GIT_TERMINAL_PROMPT", "0"),
        ("GCM_INTERACTIVE", "never"),
        ("GIT_ASKPASS", "false"),
    ]);
    git.envs([("SSH_ASKPASS", "false"), ("SSH_ASKPASS_REQUIRE", "force")]);
    git.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).process_group(0);
    let (child, (sender, answer)) = (git.spawn().ok()?, std::sync::mpsc::channel());
    let group = Pid::from_raw(child.id().cast_signed());
    std::thread::spawn(move || sender.send(child.wait_with_output()));
    let output = answer.recv_timeout(PATIENCE).inspect_err(|_| _ = killpg(group, Signal::SIGKILL));
    String::from_utf8(output.ok()?.ok().filter(|it| it.status.success())?.stdout).ok()
}
