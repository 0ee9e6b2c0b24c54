//! The ready-made S3 service.

use crate::run;
use crate::workdir::{Workdir, text};

/// It writes objects that must not exist yet, and tries again after an error. A write whose answer was
/// lost then finds its own object, which the careless client takes for another's.
const CLIENT: &str = r#"
call() {
    local address=${AWS_ENDPOINT_URL#http://}
    exec 3<>/dev/tcp/${address/://} || return
    printf '%s HTTP/1.0\r\n%bContent-Length: 2\r\n\r\nhi' "$1" "$2" >&3
    read -t 1 _ status _ <&3
}
trap '' PIPE
for ((key = 0; ; key++)); do
    status=; tries=0
    until [[ $status == 200 || $status == 412 ]]; do
        ((tries++)) && sleep 0.1
        call "PUT /data/$key$2" 'If-None-Match: *\r\n'
    done
    [[ $1 == careless && $status == 412 ]] && exit 1
    status=; call "GET /data/$((key / 2))"
    [[ $status == 404 ]] && exit 2
    [[ $status == 200 ]] && printf 'history: 1 read k\nhistory: 1 ok nil\n'
    sleep 0.02
done 2>/dev/null
"#;

fn system(arguments: &str, keys: &str) -> Workdir {
    let workdir = Workdir::new();
    workdir.write("client.sh", CLIENT);
    workdir.write(
        "reprise.toml",
        &format!(
            "read_only.'/client.sh' = 'client.sh'\ntools = ['sleep']\n\
             [[node]]\nprogram = 'sleep'\nargs = ['999']\n\
             [[client]]\nprogram = 'bash'\nargs = ['/client.sh', {arguments}]\n\
             [s3]\nbuckets = ['data']\n{keys}\n[profile]\nduration = '3s'\ncalm = '4s'"
        ),
    );
    workdir
}

/// How a run ends in which the service loses power just as it answers.
#[track_caller]
fn lose_answers(workdir: &Workdir, status: i32) {
    let mut plan = run(workdir, 0, "plan 0");
    let at = |millis: u32| {
        serde_json::json!({
            "at": format!("{millis}ms"), "on": { "after": "answer" }, "lasts": "10ms",
            "target": "prober", "do": "power_loss",
        })
    };
    plan["faults"] = [100, 1500].map(at).into();
    workdir.write("plan.json", &plan.to_string());
    run(workdir, status, "replay plan.json");
}

#[test]
fn it_loses_answers_and_never_an_object() {
    lose_answers(&system("'careless'", ""), 1);
    lose_answers(&system("'careless'", "faults = false"), 0);
    let careful = system("'careful'", "");
    lose_answers(&careful, 0);
    run(&careful, 0, "hunt --seeds 0..4 --jobs 1 --no-shrink");
}

#[test]
fn a_request_that_it_lacks_is_unsupported() {
    let error = run(&system("'careful', '?retention'", ""), 2, "build")["error"].take();
    assert!(text(&error).contains("S3's PUT with `retention`"), "{error}");
}
