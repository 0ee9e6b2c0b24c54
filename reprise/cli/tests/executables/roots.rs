//! Programs run as installed: on this machine, in a folder, or in a container image.

use crate::workdir::{Workdir, text};
use crate::{compile, run};
use serde_json::{Value, json};
use std::process::Command;

pub const SHORT: &str = "\n[profile]\nduration = \"5s\"\ncalm = \"6s\"\n";

#[track_caller]
pub fn shell(workdir: &Workdir, script: &str) -> String {
    let output =
        Command::new("sh").args(["-ec", script]).current_dir(workdir.path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// The trial run fails unless the programs get as far as the store, so a build shows that they did.
#[track_caller]
fn build(workdir: &Workdir, description: &str) -> Value {
    workdir.write("reprise.toml", &format!("{description}{SHORT}"));
    run(workdir, 0, "replay 1");
    run(workdir, 0, "build")["build_id"].clone()
}

#[track_caller]
fn assert_refused(workdir: &Workdir, description: &str, naming: &str) {
    workdir.write("reprise.toml", &format!("[[node]]\n{description}{SHORT}"));
    let error = run(workdir, 2, "build")["error"].clone();
    assert!(text(&error).contains(naming), "{description}: {error}");
}

/// A work directory whose folder `base` has a shell and the store.
pub fn with_base() -> Workdir {
    let workdir = Workdir::new();
    shell(
        &workdir,
        "mkdir -p base/opt/store base/etc base/var/lib/store base/usr/bin
        cp --parents -L /bin/sh $(ldd /bin/sh | grep -o '/[^ ]*') base
        ln -s /opt/store/store-1 base/usr/bin/store
        echo 'keeper:x:77:78::/home/keeper:' >base/etc/passwd",
    );
    compile(&workdir, &["-o", "base/opt/store/store-1"]);
    workdir
}

/// Makes the OCI layout `oci`, the archive `oci.tar` of that, and Docker's `docker.tar.gz`.
pub fn make_images(workdir: &Workdir, layers: &[&str], config: Value) {
    let digest = |file: &str| shell(workdir, &format!("sha256sum {file}"))[..64].to_string();
    let blob = |file: &str| {
        shell(workdir, &format!("cp {file} oci/blobs/sha256/{}", digest(file)));
        json!({ "digest": format!("sha256:{}", digest(file)) })
    };
    shell(
        workdir,
        &format!("rm -rf oci; mkdir -p oci/blobs/sha256; gzip -1fk {}", layers.join(" ")),
    );
    let ids = Vec::from_iter(layers.iter().map(|it| format!("sha256:{}", digest(it))));
    let config = json!({ "architecture": "amd64", "os": "linux", "config": config, "rootfs": { "diff_ids": ids } });
    workdir.write("config.json", &config.to_string());
    let blobs = Vec::from_iter(layers.iter().map(|it| blob(&format!("{it}.gz"))));
    workdir.write(
        "image.json",
        &json!({ "config": blob("config.json"), "layers": blobs }).to_string(),
    );
    workdir.write("oci/index.json", &json!({ "manifests": [blob("image.json")] }).to_string());
    let listed =
        json!([{ "Config": "config.json", "RepoTags": ["store:latest"], "Layers": layers }]);
    workdir.write("manifest.json", &listed.to_string());
    shell(
        workdir,
        &format!(
            "tar -cf oci.tar -C oci .; tar -czf docker.tar.gz manifest.json config.json {}",
            layers.join(" ")
        ),
    );
}

#[test]
fn a_script_finds_the_commands_that_it_runs_even_if_only_after_a_fault() {
    let workdir = Workdir::new();
    shell(&workdir, "mkdir -p app/bin app/share; echo found >app/share/data");
    compile(&workdir, &["-o", "app/bin/store"]);
    let script = r#"#!/bin/sh
        home=$(dirname "$0")/..
        test "$(cat $home/share/data)" = found || kill -ABRT $$
        if test -e started; then uname || kill -ABRT $$; fi
        : >started
        exec $home/bin/store ."#;
    workdir.write("app/bin/start", script);
    shell(&workdir, "chmod +x app/bin/start");
    let id = build(&workdir, "[[node]]\nprogram = 'app/bin/start'");
    run(&workdir, 0, "hunt --seeds 0..12 --jobs 2");

    let twin = Workdir::new();
    shell(&twin, &format!("cp -a {} .", workdir.path("app").display()));
    assert_eq!(build(&twin, "[[node]]\nprogram = 'app/bin/start'"), id);
    twin.write("app/share/data", "found\n\n");
    assert_ne!(run(&twin, 0, "build")["build_id"], id);
}

#[test]
fn python_finds_its_library_and_need_not_compile_it() {
    let workdir = Workdir::new();
    let script = "import sys, time
sys.addaudithook(lambda event, it: event == 'compile' and it[1].endswith('.py') and 1 / 0)
import json, sqlite3
time.sleep(1000)";
    build(
        &workdir,
        &format!("[[node]]\nprogram = '/usr/bin/python3'\nargs = ['-c', '''{script}''']"),
    );
}

#[test]
fn a_command_that_only_an_operator_runs_finds_its_files_too() {
    let workdir = Workdir::new();
    compile(&workdir, &["-o", "store"]);
    shell(&workdir, "mkdir -p app/bin app/share; touch app/share/data");
    workdir.write("app/bin/tool", "#!/bin/sh\ntest -e ${0%/*}/../share/data && kill -ABRT $$");
    shell(&workdir, "chmod +x app/bin/tool");
    let step = "[[operator]]\nname = 'look'\nstages = [{ beside = { program = 'app/bin/tool' } }]";
    workdir.write(
        "reprise.toml",
        &format!("[[node]]\nprogram = './store'\nargs = ['.']\n{step}{SHORT}"),
    );
    assert_eq!(crate::first_finding(&workdir, 1)["property"], "program_crash");
}

#[test]
fn hard_links_in_a_root_are_one_file() {
    let workdir = with_base();
    shell(
        &workdir,
        "echo old >base/one; ln base/one base/etc/two; cp -p base/one base/copy; tar -cf layer -C base .",
    );
    make_images(&workdir, &["layer"], json!({}));
    let script =
        "echo new >/one; read a </etc/two; read b </copy; test $a$b = newold && exec store .";
    for source in ["root = 'base'", "image = 'oci.tar'"] {
        build(&workdir, &format!("[[node]]\n{source}\nprogram = 'sh'\nargs = ['-c', '{script}']"));
    }
}

#[test]
fn a_folder_is_a_root_in_which_a_server_keeps_only_what_it_syncs() {
    let workdir = with_base();
    let node = "[[node]]\nroot = 'base'\nprogram = 'sh'\nargs = ['-c', 'cd /var/lib/store && exec store .']\n";
    build(&workdir, node);
    run(&workdir, 0, "hunt --seeds 0..40 --jobs 2");
    workdir.write("reprise.toml", &format!("{node}env.BUG = 'unsynced_rename'{SHORT}"));
    assert_eq!(crate::first_finding(&workdir, 1)["property"], "linearizability");
}

#[test]
fn an_image_gives_its_layers_command_environment_user_and_directory_in_every_form() {
    let workdir = with_base();
    let entrypoint = r#"#!/bin/sh -e
        test "$PWD $HOME $COLOUR $SIZE" = "/var/lib/store /home/keeper red 2"
        test "$(echo /kept/* /emptied/*)" = "/kept/b /kept/c /emptied/+new"
        test ! -e /usr/bin/env
        exec "$@""#;
    workdir.write("base/entrypoint", entrypoint);
    shell(&workdir, "chmod +x base/entrypoint; mkdir -p base/kept base/emptied top/kept top/emptied
        touch base/kept/a base/kept/b base/emptied/old top/kept/.wh.a top/emptied/+new top/emptied/.wh..wh..opq
        ln base/kept/a base/kept/c
        for it in base top; do tar --sort=name -cf $it.tar -C $it .; done");
    let config = json!({
        "Entrypoint": ["/entrypoint"], "Cmd": ["store", "."], "Env": ["COLOUR=red", "SIZE=1"],
        "User": "keeper", "WorkingDir": "/var/lib/store",
    });
    make_images(&workdir, &["base.tar", "top.tar"], config);
    let ids = ["oci", "oci.tar", "docker.tar.gz"]
        .map(|it| build(&workdir, &format!("[[node]]\nimage = '{it}'\nenv.SIZE = '2'")));
    assert!(ids.iter().all(|id| *id == ids[0]), "{ids:?}");
    assert_refused(&workdir, "image = 'oci'", "does not work even without faults");
}

#[test]
fn a_link_in_an_image_leads_nowhere_but_into_the_image() {
    let workdir = with_base();
    shell(
        &workdir,
        "mkdir -p outside top/out; touch outside/private top/out/added
        ln -s ../../../../../../..$PWD/outside base/out
        tar -cf base.tar -C base .; tar -cf top.tar -C top out/added",
    );
    let command = "test -e /out/added && test ! -e /out/private && exec store .";
    make_images(&workdir, &["base.tar", "top.tar"], json!({ "Cmd": ["sh", "-c", command] }));
    build(&workdir, "[[node]]\nimage = 'oci.tar'");
    assert_eq!(shell(&workdir, "ls outside"), "private");

    shell(&workdir, "tar -Pcf top.tar -C top ../outside/private");
    make_images(&workdir, &["base.tar", "top.tar"], json!({}));
    assert_refused(&workdir, "image = 'oci.tar'", "\"../outside/private\" leads out");
}

#[test]
fn a_bad_root_or_image_is_refused_with_the_place_and_the_remedy() {
    let workdir = with_base();
    shell(
        &workdir,
        "echo '#!/bin/bash' >base/script; chmod +x base/script; tar -cf base.tar -C base .",
    );
    make_images(&workdir, &["base.tar"], json!({}));
    shell(&workdir, "head -c 300000 oci.tar >short.tar; cp base.tar plain.tar; echo >>base.tar
        tar -cf changed.tar manifest.json config.json base.tar; tar -cf lacking.tar manifest.json config.json");
    for (description, naming) in [
        ("image = 'postgres:16'", "no registry is asked. Make the archive with `docker save"),
        ("image = 'store.c'", "not a tar archive"),
        ("image = 'short.tar'", "cut short"),
        ("image = 'changed.tar'", "layer base.tar: it does not match its digest"),
        ("image = 'lacking.tar'", "base.tar is missing"),
        ("image = 'plain.tar'", "name its folder in `root`"),
        ("image = 'docker.tar.gz'\ntag = 'other'", "one of: store:latest"),
        ("image = 'oci'", "give it a `program`"),
        ("image = 'oci'\nuser = 'nobody'", "/etc/passwd has no `nobody`"),
        ("root = 'oci.tar'", "name an archive in `image`"),
        ("root = 'base'\nprogram = 'env'", "has no program `env`"),
        ("root = 'base'\nprogram = '/script'", "/script needs \"/bin/bash\""),
    ] {
        assert_refused(&workdir, description, naming);
    }
}

#[test]
fn library_path_comes_first_however_and_whenever_a_library_is_loaded() {
    for (name, when, status) in [
        ("libz.so.1", "1", 1),
        ("libz.so.1", "mkdir(\"started\", 0700)", 1),
        ("libown.so", "mkdir(\"started\", 0700)", 1),
        ("libz.so.1", "0", 0),
    ] {
        let workdir = Workdir::new();
        shell(&workdir, "mkdir lib");
        let library = ["-w", "-shared", "-fPIC", "-o", &format!("lib/{name}")];
        crate::compile_source(&workdir, "void zlibVersion(void) { abort(); }", &library);
        let source = format!(
            "#include <dlfcn.h>
            int main(void) {{
                void *library = {when} ? dlopen(\"{name}\", RTLD_NOW) : 0;
                if (library) ((void (*)(void))dlsym(library, \"zlibVersion\"))();
                pause();
            }}"
        );
        crate::compile_source(&workdir, &source, &["-w", "-o", "server"]);
        let node = "library_path = ['lib']\n[[node]]\nprogram = './server'";
        let crashes = "only_faults = ['crash']\nfaults.crash.every = '1s'";
        workdir.write("reprise.toml", &format!("{node}{SHORT}{crashes}"));
        run(&workdir, status, "replay 1");
    }
}

#[test]
fn a_layer_may_have_sparse_files_in_any_format() {
    let workdir = with_base();
    let formats = ["0.0", "0.1", "1.0"];
    shell(
        &workdir,
        "cp /usr/bin/cmp base/bin; mkdir -p top/srv
        for at in 0 70000 900000; do echo $at | dd of=base/whole bs=1 seek=$at; done
        truncate -s 2M base/whole; tar -cf base.tar -C base .",
    );
    for it in formats {
        let pack =
            format!("tar --sparse --format=pax --sparse-version={it} -cf {it}.tar -C top srv/{it}");
        shell(&workdir, &format!("cp --sparse=always base/whole top/srv/{it}; {pack}"));
    }
    let command = formats.map(|it| format!("cmp /whole /srv/{it} && ")).concat() + "exec store .";
    make_images(
        &workdir,
        &["base.tar", "0.0.tar", "0.1.tar", "1.0.tar"],
        json!({ "Cmd": ["sh", "-c", command] }),
    );
    build(&workdir, "[[node]]\nimage = 'oci.tar'");
}

#[test]
fn a_node_is_stopped_with_the_signal_that_its_image_or_its_table_names() {
    let workdir = with_base();
    let source = "void abort(void); int main(int count, char **words) { signal(atoi(words[1]), abort); pause(); }";
    crate::compile_source(&workdir, source, &["-w", "-o", "base/aborts-on"]);
    shell(&workdir, "tar -cf base.tar -C base .");
    make_images(
        &workdir,
        &["base.tar"],
        json!({ "Entrypoint": ["/aborts-on"], "StopSignal": "SIGINT" }),
    );
    let stops = "only_faults = ['terminate']\nfaults.terminate.every = '1s'";
    for (keys, status) in
        [("args = ['15']", 0), ("args = ['2']", 1), ("args = ['3']\nstop_signal = 'quit'", 1)]
    {
        workdir.write("reprise.toml", &format!("[[node]]\nimage = 'oci'\n{keys}{SHORT}{stops}"));
        run(&workdir, status, "replay 1");
    }
    assert_refused(&workdir, "image = 'oci'\nstop_signal = 'SIGEND'", "`SIGEND` is no signal");
}

#[test]
fn a_version_managers_shim_stands_for_the_program_that_it_would_run() {
    let workdir = Workdir::new();
    for (file, script) in [
        ("shims/server", "exec \"$HOME/.manager/bin/manager\" exec server"),
        ("bin/manager", "test \"$*\" = 'which server' && cat .server-version"),
    ] {
        let file = format!(".manager/{file}");
        std::fs::create_dir_all(workdir.path(&file).with_file_name("")).unwrap();
        workdir.write(&file, &format!("#!/bin/sh\n{script}\n"));
        let runnable = std::os::unix::fs::PermissionsExt::from_mode(0o755);
        std::fs::set_permissions(workdir.path(&file), runnable).unwrap();
    }
    workdir.write(".server-version", "/usr/bin/sleep\n");
    let shim = workdir.path(".manager/shims/server");
    build(&workdir, &format!("[[node]]\nprogram = {shim:?}\nargs = ['999']"));
}
