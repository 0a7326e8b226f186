//! A token of version 1, which never expires, keeps its bytes.

use kedge_api::Token;

const SAVED: &str = "kedge_01020000000000000000e6a6e281320dfbb27c889b8fa460670f7946023267660de1bd\
                     b07e94cb14ae8c3c922e6a9d5338d4ba68d3d27d1c78ef60e6887e3aa2c4cd081eb3e608a27f27";

#[test]
fn a_saved_token_is_read_and_written_as_it_was_and_never_expires() {
    let token: Token = SAVED.parse().unwrap();
    assert_eq!((token.to_string().as_str(), token.expiry().time_left()), (SAVED, None));
}
