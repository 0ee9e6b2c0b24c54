//! Records what a farm's users and workers are told, and judges that.

fn main() -> anyhow::Result<std::process::ExitCode> {
    acceptance::farm::main()
}
