//! What a trace says of the bytes on a connection.

use crate::workdir::Workdir;
use crate::{compile_source, run};

/// The client asks for `/` in HTTP/2, with the host's name in a Huffman code.
const SOURCE: &str = r#"
    #include <arpa/inet.h>
    #include <unistd.h>
    const char REQUEST[] = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" "\0\0\x11\1\5\0\0\0\1"
        "\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";
    int main(int count, char **words) {
        struct sockaddr_in server = {AF_INET, htons(7000), {inet_addr("10.0.0.1")}};
        int own = socket(AF_INET, SOCK_STREAM, 0);
        if (bind(own, (void *)&server, sizeof server) == 0) {
            listen(own, 1), accept(own, 0, 0);
        } else {
            sleep(1), connect(own, (void *)&server, sizeof server);
            write(own, REQUEST, sizeof REQUEST - 1);
        }
        pause();
    }"#;

#[test]
fn decoding_the_headers_of_http_2_is_no_leak_of_the_programs() {
    let workdir = Workdir::new();
    compile_source(&workdir, SOURCE, &["-w", "-o", "program"]);
    let profile = "[profile]\nduration = '2s'\ncalm = '2s'\nonly_faults = []";
    workdir
        .write("reprise.toml", &format!("[[node]]\ncount = 2\nprogram = './program'\n{profile}"));
    run(&workdir, 0, "replay 1 --trace trace.jsonl");
    assert!(workdir.read("trace.jsonl").contains("GET /"));
}
